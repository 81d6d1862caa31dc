package io.kopra.mailserver.james;

import java.util.List;
import org.apache.james.mailbox.MailboxSession;
import org.apache.james.mailbox.exception.AnnotationException;
import org.apache.james.mailbox.exception.MailboxNotFoundException;
import org.apache.james.mailbox.model.MailboxAnnotation;
import org.apache.james.mailbox.model.MailboxPath;
import org.apache.james.mailbox.store.StoreMailboxAnnotationManager;
import org.apache.james.mailbox.store.StoreRightManager;
import reactor.core.publisher.Mono;

/** Makes SETMETADATA one commit. James checks and commits one entry at a time. */
final class KopraAnnotationManager extends StoreMailboxAnnotationManager {
    private final KopraMapperFactory mappers;
    private final KopraMailboxManager.Settings settings;

    KopraAnnotationManager(
            KopraMapperFactory mappers, StoreRightManager rights, KopraMailboxManager.Settings settings) {
        super(mappers, rights, settings.maxAnnotationCount(), settings.maxAnnotationBytes());
        this.mappers = mappers;
        this.settings = settings;
    }

    @Override
    public Mono<Void> updateAnnotationsReactive(
            MailboxPath path, MailboxSession session, List<MailboxAnnotation> annotations) {
        return mappers.getMailboxMapper(session)
                .findMailboxByPath(path)
                .switchIfEmpty(Mono.error(() -> new MailboxNotFoundException(path)))
                .flatMap(mailbox -> Failures.deferCall(() -> {
                    if (annotations.stream()
                            .anyMatch(annotation -> annotation.size() > settings.maxAnnotationBytes())) {
                        throw new AnnotationException(
                                "An entry has at most " + settings.maxAnnotationBytes() + " bytes");
                    }
                    if (!mappers.createAnnotationMapper(session)
                            .updateAnnotations(mailbox, annotations, settings.maxAnnotationCount())) {
                        throw new AnnotationException(
                                "A folder has at most " + settings.maxAnnotationCount() + " entries");
                    }
                    return mailbox;
                }))
                .then();
    }
}
