# Sourced from the repository's root. Installs the Python requirements in the active virtual
# environment, or else in .venv, which it activates.
if [[ -z "${VIRTUAL_ENV:-}" ]]; then
    [[ -f .venv/bin/activate ]] || python3 -m venv .venv
    source .venv/bin/activate
fi
python -m pip install --quiet --requirement requirements-dev.txt
