# shellcheck shell=bash
# Finds a JDK for the launchers and for CI.

readonly MIN_JAVA_VERSION=25

# Succeeds if the directory $1 is a JDK of at least MIN_JAVA_VERSION. Reads the release file, to avoid starting a JVM.
is_supported_jdk() {
    local -r version_pattern='JAVA_VERSION="([0-9]+)'
    [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ $version_pattern ]] &&
        ((BASH_REMATCH[1] >= MIN_JAVA_VERSION))
}

# Prints the first supported JDK among JAVA_HOME, the java on PATH, and the usual installation directories.
find_jdk() {
    local candidate path_java
    path_java=$(readlink -f "$(command -v java)") || true
    for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
        "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
        if is_supported_jdk "$candidate"; then
            echo "$candidate"
            return 0
        fi
    done
    return 1
}

# Reports a failure of a launcher as the CLI would, and exits. Arguments: code, message, the CLI's arguments.
exit_with_error() {
    local -r code=$1 message=$2
    shift 2
    echo "kopra: $message" >&2
    if [[ " $* " == *" --json "* ]]; then
        printf '{"error":{"code":"%s","message":"%s"}}\n' "$code" "$message"
    fi
    exit 1
}

# Exports JAVA_HOME, or exits. The arguments are the CLI's.
require_jdk() {
    JAVA_HOME=$(find_jdk) ||
        exit_with_error JDK_NOT_FOUND "No JDK $MIN_JAVA_VERSION or later was found; install one and set JAVA_HOME" "$@"
    export JAVA_HOME
}
