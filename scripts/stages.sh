# Runs a script's stages side by side.

declare -A stages

# Usage: stage NAME COMMAND...
stage() {
  (
    # A shell's background jobs otherwise ignore Ctrl-C.
    trap - INT
    "${@:2}"
  ) &
  stages[$1]=$!
}

# Waits for every stage, and fails if one has failed.
finish_stages() {
  local name failed=()
  for name in "${!stages[@]}"; do
    wait "${stages[$name]}" || failed+=("$name")
  done
  stages=()
  [ ${#failed[@]} -eq 0 ] || { echo "These stages failed: ${failed[*]}" >&2; return 1; }
}
