#!/usr/bin/env bash
# The steps of the full deployment's benchmark on one of its machines. See docs/reference/scale.md.
#
#   machine.sh serve HOST RACK JOIN        Starts a node and the sampler.
#   machine.sh reboot DOWNTIME_S           Kills the node, drops its files from the page cache, and starts it again.
#   machine.sh replace DOWNTIME_S          The same, with an empty disk.
#   machine.sh profile LABEL DURATION_S    Writes the machine's CPU profile by thread and function.
#   machine.sh generate HOST ARGUMENT...   Starts the sampler and `raftvec-bench scale`.
#
# `raftvec`, `raftvec-bench` and `perf` must be in PATH. CERTIFICATE_DIRECTORY is the output of
# `raftvec certs`. A node keeps its data in STATE_DIRECTORY. All results go to OUTPUT_DIRECTORY.
# A node listens on LISTEN_HOST, which defaults to HOST.
set -euo pipefail
script_directory=$(dirname "$(realpath "$0")")
: "${CERTIFICATE_DIRECTORY:?}" "${STATE_DIRECTORY:?}" "${OUTPUT_DIRECTORY:?}"
mkdir --parents "$STATE_DIRECTORY" "$OUTPUT_DIRECTORY"
pid_file=$STATE_DIRECTORY/pid
config_file=$STATE_DIRECTORY/raftvec.toml
runtime_directory=/dev/shm/raftvec-$(basename "$STATE_DIRECTORY")
api_key_file=$CERTIFICATE_DIRECTORY/api-key

record_event() {
    echo "$(date +%s.%N) $1" >>"$OUTPUT_DIRECTORY/events.txt"
}

start_sampler() {
    python3 "$script_directory/sample_machine.py" --pid-file "$pid_file" "$@" \
        >"$OUTPUT_DIRECTORY/samples.jsonl" 2>"$OUTPUT_DIRECTORY/sampler.log" &
    echo $! >"$STATE_DIRECTORY/sampler-pid"
}

start_node() {
    record_event started
    raftvec serve --config "$config_file" >>"$OUTPUT_DIRECTORY/node.log" 2>&1 &
    echo $! >"$pid_file"
}

serve() {
    local host=$1 rack=$2 join=$3 listen_host=${LISTEN_HOST:-$1}
    cat >"$config_file" <<EOF
name = "$host"
rack = "$rack"
join = ["${join//,/\", \"}"]
data-dir = "$STATE_DIRECTORY/data"
runtime-dir = "$runtime_directory"
tls-dir = "$CERTIFICATE_DIRECTORY/$host"
api-key-file = "$api_key_file"
http-addr = "$listen_host:6333"
grpc-addr = "$listen_host:6334"
peer-addr = "$listen_host:6335"
advertise-http-addr = "$host:6333"
advertise-grpc-addr = "$host:6334"
advertise-peer-addr = "$host:6335"
EOF
    start_sampler --metrics-url "https://$host:6333/metrics" --certificate-directory "$CERTIFICATE_DIRECTORY"
    start_node
}

# Removes the directories after the first argument while the node is down.
restart_node() {
    local pid
    pid=$(<"$pid_file")
    sleep "$1" &
    record_event killed
    kill -KILL "$pid"
    while grep --quiet --no-messages '^State:\s*[^Z[:space:]]' "/proc/$pid/status"; do sleep 0.1; done
    rm -rf "$runtime_directory" "${@:2}"
    sync --file-system "$STATE_DIRECTORY"
    find "$STATE_DIRECTORY" -type f -exec dd if={} iflag=nocache count=0 status=none \;
    wait
    start_node
}

profile() {
    local data_file=$STATE_DIRECTORY/perf.data
    record_event "profile-$1"
    perf record --quiet --event cpu-clock --freq 299 --all-cpus --no-buildid --output "$data_file" -- sleep "$2"
    chrt --idle 0 perf report --stdio --quiet --input "$data_file" --sort comm,dso,symbol --percent-limit 0.05 \
        --field-separator '|' >"$OUTPUT_DIRECTORY/profile-$1.txt"
}

generate() {
    start_sampler
    record_event started
    raftvec-bench scale --tls-dir "$CERTIFICATE_DIRECTORY/$1" --api-key-file "$api_key_file" \
        --trace-file "$OUTPUT_DIRECTORY/trace.json" "${@:2}" >"$OUTPUT_DIRECTORY/generator.log" 2>&1 &
    echo $! >"$pid_file"
}

case ${1:-} in
serve | profile | generate) "$@" ;;
reboot) restart_node "$2" ;;
replace) restart_node "$2" "$STATE_DIRECTORY/data" ;;
*)
    echo "step='${1:-}' is not serve, reboot, replace, profile or generate" >&2
    exit 2
    ;;
esac
