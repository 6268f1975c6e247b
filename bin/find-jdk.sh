# Sourced by the scripts in bin/. Exports JAVA_HOME as a JDK of version 25 or newer, or exits.

# Succeeds if directory $1 is a JDK of version 25 or newer.
is_supported_jdk() {
  local line
  [ -x "$1/bin/java" ] && [ -r "$1/release" ] || return 1
  while read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      [ "${BASH_REMATCH[1]}" -ge 25 ]
      return
    fi
  done <"$1/release"
  return 1
}

find_jdk() {
  local path_java candidate
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME-}" "${path_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME-}"/.sdkman/candidates/java/* "${HOME-}"/.jdks/* "${CONDA_PREFIX-}/lib/jvm"; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "sluice: no JDK of version 25 or newer is in JAVA_HOME, on PATH or under /usr/lib/jvm." >&2
  echo "Install Temurin 25 (https://adoptium.net) or conda-forge's openjdk=25, and set JAVA_HOME." >&2
  exit 1
}

find_jdk
