package io.kopra.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.ChunkExtent;
import io.kopra.api.proto.ChunkList;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.ListedChunk;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.backup.repository.Repository;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The bytes of a repository's files, of each Zstandard frame in them, and of each frame whose key any index leads to. */
final class RecoverableData {
    private static final String FRAME_MAGIC = ByteString.fromHex("28b52ffd").toString(ISO_8859_1);

    private final Path root;
    private final StringBuilder content = new StringBuilder();

    RecoverableData(Path root) throws IOException {
        this.root = root;
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                addFile(file);
            }
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException(exception);
        }
    }

    boolean containsBytes(ByteString bytes) {
        return content.indexOf(bytes.toString(ISO_8859_1)) >= 0;
    }

    private void addFile(Path file) throws IOException, GeneralSecurityException {
        byte[] bytes = Files.readAllBytes(file);
        String text = new String(bytes, ISO_8859_1);
        content.append(text);
        for (int offset = text.indexOf(FRAME_MAGIC); offset >= 0; offset = text.indexOf(FRAME_MAGIC, offset + 1)) {
            try {
                addFrame(Arrays.copyOfRange(bytes, offset, bytes.length));
            } catch (ZstdException _) {
                // Other bytes can equal FRAME_MAGIC.
            }
        }
        if (file.startsWith(root.resolve("indexes"))) {
            for (GroupEntry group : PartitionIndex.parseFrom(addFrame(bytes)).getGroupsList()) {
                for (ChunkExtent extent : group.getChunksList()) {
                    addExtent(extent);
                }
                if (group.hasChunkList()) {
                    for (ListedChunk chunk :
                            ChunkList.parseFrom(addExtent(group.getChunkList())).getChunksList()) {
                        addExtent(chunk.getExtent());
                    }
                }
            }
        }
    }

    private byte[] addExtent(ChunkExtent extent) throws IOException, GeneralSecurityException {
        byte[] pack = Files.readAllBytes(root.resolve(Repository.formatPackName(extent.getPackId())));
        byte[] frame = Arrays.copyOfRange(pack, extent.getOffset(), extent.getOffset() + extent.getLength());
        if (extent.getKey().isEmpty()) {
            return addFrame(frame);
        }
        Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
        cipher.init(
                Cipher.DECRYPT_MODE,
                new SecretKeySpec(extent.getKey().toByteArray(), "AES"),
                new IvParameterSpec(new byte[16]));
        return addFrame(cipher.doFinal(frame));
    }

    /** Adds and returns the content of the frame at the start of {@code bytes}. */
    private byte[] addFrame(byte[] bytes) {
        byte[] decompressed = Zstd.decompressFrame(bytes);
        content.append(new String(decompressed, ISO_8859_1));
        return decompressed;
    }
}
