# 1030: A broken script of a known issue was skipped

**Found by** the review of CI. A script in `tests/known_issues` lacked an import. Its traceback counted as a failed
set-up, so pytest skipped it and printed no reason.

**Cause.** The runner could not tell a defect of a script from a lost race. Ruff reads one file at a time, so it misses a
name that a harness no longer has. Nothing checked the scripts that are always skipped, or that each one is listed.

**Fix.** An import, name or syntax error at run time fails the test. Every other exception still skips it. mypy checks all
scripts for modules, names, attributes and parameters that do not exist. Each file must be listed or imported.
pytest prints the reason for each skip.

**Tests.** `test_broken_script_is_detected` has four broken scripts, each of which the runner used to skip.

**Checked.** All 19 scripts that CI runs showed their bug on a release build of ac0d93b, in one run each. The five that
need idle cores or root were only checked statically.
