package io.kopra.backup.storage;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.S3Location;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/** A prefix of an S3-compatible bucket. The endpoint, region and credentials are explicit, and never discovered. */
final class S3Store implements ObjectStore {
    private final S3Client client;
    private final String bucket;
    private final String prefix;

    S3Store(S3Location location) {
        bucket = location.getBucket();
        prefix = location.getPrefix();
        AwsCredentials credentials = location.getSessionToken().isEmpty()
                ? AwsBasicCredentials.create(location.getAccessKeyId(), location.getSecretAccessKey())
                : AwsSessionCredentials.create(
                        location.getAccessKeyId(), location.getSecretAccessKey(), location.getSessionToken());
        client = S3Client.builder()
                .endpointOverride(URI.create(location.getEndpoint()))
                .region(Region.of(location.getRegion()))
                .credentialsProvider(StaticCredentialsProvider.create(credentials))
                .defaultsMode(DefaultsMode.STANDARD)
                .forcePathStyle(true)
                // Many compatible servers refuse the SDK's trailing checksums. Every object has checksums of its own.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .httpClientBuilder(UrlConnectionHttpClient.builder())
                .build();
    }

    @Override
    public void putObject(String name, ByteString content) {
        RequestBody body =
                RequestBody.fromContentProvider(content::newInput, content.size(), "application/octet-stream");
        callServer(
                name, () -> client.putObject(request -> request.bucket(bucket).key(prefix + name), body));
    }

    @Override
    public byte @Nullable [] readObject(String name) {
        return readBytes(name, null);
    }

    @Override
    public byte @Nullable [] readRange(String name, int offset, int length) {
        return readBytes(name, "bytes=" + offset + "-" + (offset + length - 1L));
    }

    private byte @Nullable [] readBytes(String name, @Nullable String range) {
        Optional<byte[]> bytes = callServer(name, () -> {
            try {
                return Optional.of(client.getObjectAsBytes(request ->
                                request.bucket(bucket).key(prefix + name).range(range))
                        .asByteArrayUnsafe());
            } catch (NoSuchKeyException _) {
                return Optional.empty();
            }
        });
        return bytes.orElse(null);
    }

    @Override
    public List<String> listNames(String directoryName) {
        return callServer(
                directoryName,
                () -> client
                        .listObjectsV2Paginator(
                                request -> request.bucket(bucket).prefix(prefix + directoryName + "/"))
                        .contents()
                        .stream()
                        .map(object -> object.key().substring(prefix.length()))
                        .sorted()
                        .toList());
    }

    @Override
    public void deleteObject(String name) {
        callServer(
                name,
                () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
    }

    @Override
    public void close() {
        client.close();
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + prefix;
    }

    private <T> T callServer(String name, Supplier<T> call) {
        try {
            return call.get();
        } catch (SdkException exception) {
            throw new UncheckedIOException(new IOException(this + name + ": " + exception.getMessage(), exception));
        }
    }
}
