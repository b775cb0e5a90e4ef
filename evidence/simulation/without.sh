# shellcheck shell=bash disable=SC2154
# Sourced by the scripts that remove one rule at a time. The caller sets $classes, and defines
# `hunt FOLDER`, which runs seeds with that folder first on the class path.
only=${1:-}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
survivors=0

# without NAME FILE OLD NEW
without() {
  [[ $1 == "$only"* ]] || return 0
  local dir=$work/$1 copy=$work/$1/${2#*/src/main/*/} source found
  source=$(<"$2")
  if [[ $source != *"$3"* ]]; then
    echo "$1: $2 no longer contains: $3" >&2
    exit 2
  fi
  mkdir -p "${copy%/*}"
  echo "${source//"$3"/"$4"}" >"$copy"
  [[ $copy != *.java ]] || javac -proc:none -nowarn -cp "$classes" -d "$dir" "$copy"
  hunt "$dir" >"$dir/log" || true
  found=$(grep -m1 '^seed' "$dir/log" | grep -v ': exception' || true)
  [ -n "$found" ] || survivors=$((survivors + 1))
  printf '%-18s %s\n' "$1" "${found:-NOT CAUGHT $(head -1 "$dir/log")}"
}
