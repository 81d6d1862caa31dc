package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import io.kopra.api.proto.RepositoryLocation;
import io.kopra.api.proto.S3Location;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.CredentialProcess;
import io.kopra.backup.storage.ObjectStore;
import java.net.URI;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a repository of backups is, as a picocli mixin. */
final class RepositoryOptions {
    private static final Pattern S3_LOCATION = Pattern.compile("s3://([^/]+)/*(.*?)/*");

    @Option(
            names = "--repository",
            paramLabel = "LOCATION",
            description = "A directory that every node mounts, or s3://BUCKET/PREFIX.")
    @Nullable
    String location;

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            defaultValue = "${env:AWS_ENDPOINT_URL}",
            description = "Default: $AWS_ENDPOINT_URL.")
    @Nullable
    URI endpoint;

    @Option(
            names = "--s3-region",
            paramLabel = "REGION",
            defaultValue = "${env:AWS_REGION:-us-east-1}",
            description = "Default: $AWS_REGION, or us-east-1.")
    String region = "";

    @Option(
            names = "--s3-credential-process",
            paramLabel = "COMMAND",
            description =
                    "A shell command that prints credentials as AWS's credential_process does. It runs again before they expire. Default: the fixed credentials of the environment.")
    @Nullable
    String credentialCommand;

    private @Nullable Supplier<RepositoryLocation> locationSource;

    Repository openRepository() {
        return new Repository(ObjectStore.openStore(getLocationSource(), /* wasReachable= */ false));
    }

    /** The result gives the location with current credentials. */
    Supplier<RepositoryLocation> getLocationSource() {
        if (locationSource == null) {
            locationSource = createLocationSource();
        }
        return locationSource;
    }

    private Supplier<RepositoryLocation> createLocationSource() {
        checkArgument(location != null && !location.isEmpty(), "Pass --repository LOCATION");
        if (!location.contains("://")) {
            return Suppliers.ofInstance(RepositoryLocation.newBuilder()
                    .setDirectory(Path.of(location).toAbsolutePath().normalize().toString())
                    .build());
        }
        Matcher parts = S3_LOCATION.matcher(location);
        checkArgument(parts.matches(), "--repository must be a directory or s3://BUCKET/PREFIX, but is '%s'", location);
        checkArgument(
                endpoint != null
                        && endpoint.getHost() != null
                        && String.valueOf(endpoint.getScheme()).matches("https?"),
                "An S3 repository needs an HTTP or HTTPS URL as --s3-endpoint");
        S3Location.Builder bucket = S3Location.newBuilder()
                .setEndpoint(endpoint.toString())
                .setRegion(region)
                .setBucket(parts.group(1))
                .setPrefix(parts.group(2).isEmpty() ? "" : parts.group(2) + "/");
        if (credentialCommand != null) {
            CredentialProcess process =
                    new CredentialProcess(bucket.build(), credentialCommand, InstantSource.system());
            return () -> RepositoryLocation.newBuilder()
                    .setS3(process.resolveLocation())
                    .build();
        }
        bucket.setAccessKeyId(requireVariable("AWS_ACCESS_KEY_ID"))
                .setSecretAccessKey(requireVariable("AWS_SECRET_ACCESS_KEY"))
                .setSessionToken(System.getenv().getOrDefault("AWS_SESSION_TOKEN", ""));
        return Suppliers.ofInstance(
                RepositoryLocation.newBuilder().setS3(bucket).build());
    }

    private static String requireVariable(String name) {
        String value = System.getenv().getOrDefault(name, "");
        checkArgument(!value.isBlank(), "An S3 repository needs the environment variable %s", name);
        return value;
    }
}
