package io.kopra.backup.storage;

import com.google.common.base.Strings;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.S3Location;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** A prefix of an S3-compatible bucket. The endpoint, region and credentials are explicit, and never discovered. */
final class S3Store implements ObjectStore {
    /** An attempt fails if it has sent nothing for this long. The HTTP client's own timeout applies only to reads of the socket. */
    static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(60);

    private static final int MAX_CONCURRENT_LISTINGS = 32;
    private static final Set<Integer> TRANSIENT_STATUS_CODES = Set.of(408, 429, 500, 502, 503, 504);
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final String VERSIONING_PROBE_NAME = "versioning-probe";

    /** An interrupt ends a blocked socket operation only on a virtual thread. */
    private final ExecutorService requestThreads = Executors.newVirtualThreadPerTaskExecutor();

    private final AtomicLong totalProgressCount = new AtomicLong();
    private final Duration uploadTimeout;
    private final RetryPolicy retryPolicy;
    private final boolean renewsCredentials;
    private final S3Client client;
    private final String bucket;
    private final String prefix;
    private volatile boolean wasReachable;

    /** See {@link ObjectStore#openStore(Supplier, boolean)}. */
    S3Store(
            Supplier<S3Location> locationSource,
            Duration uploadTimeout,
            RetryPolicy retryPolicy,
            boolean wasReachable) {
        this.uploadTimeout = uploadTimeout;
        this.retryPolicy = retryPolicy;
        this.wasReachable = wasReachable;
        S3Location location = locationSource.get();
        renewsCredentials = location.getSessionId() != 0;
        bucket = location.getBucket();
        prefix = location.getPrefix();
        client = S3Client.builder()
                .endpointOverride(URI.create(location.getEndpoint()))
                .region(Region.of(location.getRegion()))
                .credentialsProvider(() -> convertCredentials(locationSource.get()))
                .defaultsMode(DefaultsMode.STANDARD)
                // The HTTP client drops the error code of a refusal that precedes `100 Continue`.
                .serviceConfiguration(settings -> settings.expectContinueEnabled(false))
                .forcePathStyle(true)
                // The SDK refuses a custom endpoint if the host's configuration enables either.
                .fipsEnabled(false)
                .dualstackEnabled(false)
                // Many compatible servers refuse the SDK's trailing checksums. Every object has checksums of its own.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .httpClientBuilder(UrlConnectionHttpClient.builder())
                .build();
    }

    private static AwsCredentials convertCredentials(S3Location location) {
        return location.getSessionToken().isEmpty()
                ? AwsBasicCredentials.create(location.getAccessKeyId(), location.getSecretAccessKey())
                : AwsSessionCredentials.create(
                        location.getAccessKeyId(), location.getSecretAccessKey(), location.getSessionToken());
    }

    @Override
    public void putObject(String name, ByteString content) {
        retryPolicy.callWithRetries(() -> {
            uploadObject(name, content, _ -> {});
            return true;
        });
    }

    @Override
    public void putObjectOnce(String name, ByteString content) {
        uploadObject(
                name,
                content,
                settings -> settings.addPlugin(configuration -> configuration.overrideConfiguration(
                        overrides -> overrides.retryStrategy(AwsRetryStrategy.doNotRetry()))));
    }

    /** The HTTP client reads the body as fast as the socket accepts it. */
    private void uploadObject(
            String name, ByteString content, Consumer<AwsRequestOverrideConfiguration.Builder> configureRequest) {
        AtomicLong progressCount = new AtomicLong();
        RequestBody body = RequestBody.fromContentProvider(
                () -> new ProgressInputStream(content.newInput(), () -> {
                    progressCount.incrementAndGet();
                    totalProgressCount.incrementAndGet();
                }),
                content.size(),
                "application/octet-stream");
        // A bucket with Object Lock refuses an upload without a digest.
        String digest = Md5Utils.md5AsBase64(content.toByteArray());
        callOnce(
                name,
                () -> ConcurrentTasks.callWithProgressTimeout(
                        requestThreads,
                        () -> client.putObject(
                                request -> request.bucket(bucket)
                                        .key(prefix + name)
                                        .contentMD5(digest)
                                        .overrideConfiguration(configureRequest),
                                body),
                        progressCount::get,
                        uploadTimeout,
                        "The upload"));
    }

    @Override
    public long getProgressCount() {
        return totalProgressCount.get();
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
                ResponseBytes<GetObjectResponse> object = client.getObjectAsBytes(
                        request -> request.bucket(bucket).key(prefix + name).range(range));
                byte[] content = object.asByteArrayUnsafe();
                Long expectedLength = object.response().contentLength();
                // The HTTP client itself notices a missing last chunk.
                boolean isChunked = object.response()
                        .sdkHttpResponse()
                        .firstMatchingHeader("Transfer-Encoding")
                        .filter("chunked"::equalsIgnoreCase)
                        .isPresent();
                requireCompleteResponse(expectedLength == null ? isChunked : expectedLength == content.length);
                return Optional.of(content);
            } catch (NoSuchKeyException _) {
                return Optional.empty();
            } catch (S3Exception exception) {
                if (exception.statusCode() == RANGE_NOT_SATISFIABLE) {
                    return Optional.of(new byte[0]);
                }
                throw exception;
            }
        });
        return bytes.orElse(null);
    }

    @Override
    public void visitObjects(String directoryName, ObjLongConsumer<String> visitor) {
        ListObjectsV2Request request = ListObjectsV2Request.builder()
                .bucket(bucket)
                .prefix(prefix + directoryName + "/")
                .build();
        Object visitorLock = new Object();
        Consumer<S3Object> visitObject = object -> findSize(object).ifPresent(sizeBytes -> {
            synchronized (visitorLock) {
                visitor.accept(object.key().substring(prefix.length()), sizeBytes);
            }
        });
        ListObjectsV2Response firstPage = fetchPage(request);
        if (!firstPage.isTruncated()) {
            firstPage.contents().forEach(visitObject);
            return;
        }
        // Each page needs the token of the previous one, so only subdirectories can be listed concurrently.
        ConcurrentTasks.runForEach(
                visitPages(request.toBuilder().delimiter("/").build(), visitObject),
                MAX_CONCURRENT_LISTINGS,
                subdirectory ->
                        visitPages(request.toBuilder().prefix(subdirectory).build(), visitObject));
    }

    /** Returns the common prefixes. A retry repeats only one page. */
    private List<String> visitPages(ListObjectsV2Request request, Consumer<S3Object> visitor) {
        List<String> commonPrefixes = new ArrayList<>();
        ListObjectsV2Request.Builder nextRequest = request.toBuilder();
        ListObjectsV2Response page;
        do {
            page = fetchPage(nextRequest.build());
            page.contents().forEach(visitor);
            page.commonPrefixes().forEach(commonPrefix -> commonPrefixes.add(commonPrefix.prefix()));
            nextRequest.continuationToken(page.nextContinuationToken());
        } while (page.isTruncated());
        return commonPrefixes;
    }

    private ListObjectsV2Response fetchPage(ListObjectsV2Request request) {
        return callServer(request.prefix().substring(prefix.length()), () -> {
            ListObjectsV2Response page = client.listObjectsV2(request);
            requireCompletePage(page.isTruncated(), page.nextContinuationToken());
            return page;
        });
    }

    private ListObjectVersionsResponse fetchVersionsOnce(ListObjectVersionsRequest request) {
        ListObjectVersionsResponse page = client.listObjectVersions(request);
        requireCompletePage(page.isTruncated(), page.nextKeyMarker());
        return page;
    }

    /** A page states that it is the last one, or names the next one. */
    private static void requireCompletePage(@Nullable Boolean isTruncated, @Nullable String nextPageToken) {
        requireCompleteResponse(isTruncated != null && !(isTruncated && Strings.isNullOrEmpty(nextPageToken)));
    }

    /** The HTTP client takes a connection that ends inside the headers for a success with an empty body. */
    private static void requireCompleteResponse(boolean isComplete) {
        if (!isComplete) {
            throw new UncheckedIOException(new EOFException("The server's response is incomplete"));
        }
    }

    /** The size is optional in a listing. Returns nothing if the object has been deleted since. */
    private OptionalLong findSize(S3Object object) {
        if (object.size() != null) {
            return OptionalLong.of(object.size());
        }
        return callServer(object.key().substring(prefix.length()), () -> {
            try {
                Long sizeBytes = client.headObject(
                                request -> request.bucket(bucket).key(object.key()))
                        .contentLength();
                requireCompleteResponse(sizeBytes != null);
                return OptionalLong.of(sizeBytes);
            } catch (NoSuchKeyException _) {
                return OptionalLong.empty();
            }
        });
    }

    @Override
    public void deleteObject(String name) {
        sendDelete(name);
    }

    private DeleteObjectResponse sendDelete(String name) {
        return callServer(
                name,
                () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
    }

    /** Only a versioned bucket creates a marker for an absent object. Unlike GetBucketVersioning, this needs no further permission. */
    private boolean isBucketVersioned(String probeName) {
        if (Boolean.TRUE.equals(sendDelete(probeName).deleteMarker())) {
            return true;
        }
        // A response that ends inside its headers lacks the marker too.
        return callServer(probeName, () -> {
            try {
                return !fetchVersionsOnce(ListObjectVersionsRequest.builder()
                                .bucket(bucket)
                                .prefix(prefix + probeName)
                                .build())
                        .deleteMarkers()
                        .isEmpty();
            } catch (S3Exception exception) {
                // A bucket without versions needs neither this operation nor the permission for it.
                if (isTransient(exception)) {
                    throw exception;
                }
                return false;
            }
        });
    }

    @Override
    public List<Remnant> listRemnants(String directoryName) {
        if (!isBucketVersioned(directoryName + "/" + VERSIONING_PROBE_NAME)) {
            return List.of();
        }
        ListMultimap<String, String> versionIdsByKey = ArrayListMultimap.create();
        List<DeleteMarkerEntry> markers = new ArrayList<>();
        ListObjectVersionsRequest.Builder request =
                ListObjectVersionsRequest.builder().bucket(bucket).prefix(prefix + directoryName + "/");
        ListObjectVersionsResponse page;
        do {
            page = callServer(directoryName, () -> fetchVersionsOnce(request.build()));
            page.versions().stream()
                    .filter(version -> !version.isLatest())
                    .forEach(version -> versionIdsByKey.put(version.key(), version.versionId()));
            markers.addAll(page.deleteMarkers());
            request.keyMarker(page.nextKeyMarker()).versionIdMarker(page.nextVersionIdMarker());
        } while (page.isTruncated());
        // The markers are deleted last, because the object would reappear without them.
        markers.forEach(marker -> versionIdsByKey.put(marker.key(), marker.versionId()));
        return markers.stream()
                .filter(DeleteMarkerEntry::isLatest)
                .map(marker -> marker.key().substring(prefix.length()))
                .map(name -> new Remnant(name, () -> deleteVersions(name, versionIdsByKey.get(prefix + name))))
                .toList();
    }

    private void deleteVersions(String name, List<String> versionIds) {
        for (String versionId : versionIds) {
            callServer(
                    name,
                    () -> client.deleteObject(
                            request -> request.bucket(bucket).key(prefix + name).versionId(versionId)));
        }
    }

    @Override
    public void close() {
        requestThreads.shutdownNow();
        client.close();
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + prefix;
    }

    private <T> T callServer(String name, Supplier<T> call) {
        return retryPolicy.callWithRetries(
                () -> callOnce(name, () -> ConcurrentTasks.callOnExecutor(requestThreads, call::get)));
    }

    /** Converts the failures of {@code call}, which includes the SDK's own three attempts. */
    private <T> T callOnce(String name, Supplier<T> call) {
        try {
            T result = call.get();
            wasReachable = true;
            return result;
        } catch (CredentialProcess.CommandFailedException exception) {
            throw exception;
        } catch (SdkException | UncheckedIOException exception) {
            IOException cause = new IOException(this + name + ": " + exception.getMessage(), exception);
            throw isTransient(exception) ? new RetryPolicy.TransientException(cause) : new UncheckedIOException(cause);
        }
    }

    private boolean isTransient(RuntimeException failure) {
        if (!(failure instanceof S3Exception refusal)) {
            return wasReachable;
        }
        String code = refusal.awsErrorDetails().errorCode();
        return TRANSIENT_STATUS_CODES.contains(refusal.statusCode())
                || "RequestTimeout".equals(code)
                || (renewsCredentials && "ExpiredToken".equals(code));
    }
}
