# shellcheck shell=bash
# Functions that the scripts in peers/ and ycsb/ share.

root_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
# shellcheck source=kopra-cli/src/main/scripts/jdk.sh
source "$root_directory/kopra-cli/src/main/scripts/jdk.sh"
require_jdk

# copy_dependencies POM_FILE OUTPUT_DIRECTORY
copy_dependencies() {
    mvn -q -B -f "$1" org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies \
        -DincludeScope=runtime -DoutputDirectory="$2" >&2
}

# Builds Kopra if its sources have changed, and sets $distribution_directory to the newest build.
build_distribution() {
    "$root_directory/kopra" --help > /dev/null
    distribution_directory=$(find "$root_directory/target/builds" -mindepth 1 -maxdepth 1 -type d -printf '%C@ %p\n' |
        sort -n | tail -n 1 | cut -d ' ' -f 2-)
}
