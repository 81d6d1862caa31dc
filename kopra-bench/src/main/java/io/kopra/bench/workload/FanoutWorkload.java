package io.kopra.bench.workload;

import io.kopra.api.proto.Mutation;
import io.kopra.bench.measure.Arrival;
import io.kopra.bench.measure.BudgetClass;
import io.kopra.bench.measure.Operation;
import io.kopra.bench.workload.PendingEffects.Effect;
import io.kopra.client.CommitOutcome.Committed;
import io.kopra.client.TransactionResult;
import io.kopra.mail.AccountRecount;
import io.kopra.mail.Actions;
import io.kopra.mail.MailClient;
import io.kopra.mail.Organizer;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.Contact;
import io.kopra.mail.proto.Invitation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Invitations at a fixed interval, each from one of the organizers to a range of the guests. A watch at each guest's home
 * observes the guest's commit.
 */
final class FanoutWorkload implements Workload {
    private static final int ORGANIZERS_PER_SITE = 2;

    private final RunContext context;
    private final Traffic traffic;
    /** The guests, followed by the organizers. */
    private final GroupSet groups;

    private final int guestCount;
    private final int receiverCount;
    private final PendingEffects deliveries;
    private final AtomicLong lastEventId = new AtomicLong();
    /** The invitations that were not refused, by event id. */
    private final Map<Long, SentInvitation> invitations = new ConcurrentHashMap<>();

    private record SentInvitation(int organizer, int firstGuest, boolean isAcknowledged) {}

    FanoutWorkload(RunContext context) {
        GroupSet guests = context.groups();
        this.context = context;
        this.traffic = context.traffic();
        this.guestCount = guests.count();
        this.groups = new GroupSet(
                guests.prefix(), 0, guestCount + ORGANIZERS_PER_SITE * guests.siteCount(), guests.siteCount());
        this.receiverCount = Math.min(context.options().receiverCount, guestCount);
        this.deliveries = new PendingEffects(traffic, Operation.RECEIVE_INVITATION, BudgetClass.DELIVERY);
    }

    @Override
    public void loadGroups() throws InterruptedException {
        context.sweeper().loadGroups(groups.count(), group -> {
            String groupId = groups.formatId(group);
            int home = groups.getHome(group);
            context.applyPlacement(groupId, home);
            TransactionResult<Change> result = new MailClient(context.getSites().getClient(home), GroupSweeper.TIMEOUT)
                    .runAction(
                            groupId,
                            Actions.SAVE_CONTACT,
                            Contact.newBuilder().setName(groupId).build())
                    .join();
            Committed commit = result.outcome().requireCommitted();
            if (Objects.requireNonNull(result.value()).getSequence() != 1) {
                throw RunContext.createExistingGroupException(groupId);
            }
            if (group < guestCount) {
                context.getSites()
                        .getClient(home)
                        .watchGroup(groupId, commit.position(), commit.historyId(), change -> {
                            for (Mutation mutation : change.getMutationsList()) {
                                Organizer.findSavedEvent(mutation)
                                        .ifPresent(event ->
                                                deliveries.observeEffect(new Effect(groupId, event.getEventId())));
                            }
                        });
            }
        });
    }

    @Override
    public double drawArrivalGap(RandomGenerator random) {
        return 1;
    }

    @Override
    public LongConsumer createSource(RandomGenerator random, double ratePerSecond) {
        return arrivalNanos -> startInvitation(random, arrivalNanos);
    }

    @Override
    public void verifyGroups() throws InterruptedException {
        deliveries.awaitEffects(context.getDeliveryTimeout());
        context.sweeper().verifyGroups(groups::formatId, this::verifyCalendar);
    }

    @Override
    public Long getDeliveredCount() {
        return deliveries.getMeasuredCount();
    }

    private void startInvitation(RandomGenerator random, long arrivalNanos) {
        long eventId = lastEventId.incrementAndGet();
        int organizer = guestCount + (int) (eventId % (groups.count() - guestCount));
        int firstGuest = random.nextInt(guestCount - receiverCount + 1);
        List<String> guestIds = IntStream.range(firstGuest, firstGuest + receiverCount)
                .mapToObj(groups::formatId)
                .toList();
        Invitation invitation = Invitation.newBuilder()
                .setEvent(MailWrites.createEvent(eventId, random))
                .addAllGuestIds(guestIds)
                .build();
        String groupId = groups.formatId(organizer);
        int home = groups.getHome(organizer);
        Arrival arrival = traffic.beginArrival(Operation.INVITE, arrivalNanos, home, home, BudgetClass.WRITE);
        traffic.trackWrite(
                arrival,
                groupId,
                context.getSites().getMailClient(home).runAction(groupId, Actions.INVITE_GUESTS, invitation),
                new Traffic.WriteHandler<>() {
                    @Override
                    public boolean handleCommit(long position, Change change) {
                        long commitNanos = System.nanoTime();
                        invitations.put(eventId, new SentInvitation(organizer, firstGuest, true));
                        for (int index = 0; index < receiverCount; index++) {
                            deliveries.expectEffect(
                                    new Effect(guestIds.get(index), eventId),
                                    groups.getHome(firstGuest + index),
                                    commitNanos);
                        }
                        return true;
                    }

                    @Override
                    public void handleUnknownOutcome() {
                        invitations.put(eventId, new SentInvitation(organizer, firstGuest, false));
                    }
                });
    }

    /** Counts change records, not events, because applying an invitation twice leaves one event. */
    private void verifyCalendar(int group) {
        String groupId = groups.formatId(group);
        AccountRecount recount = GroupSweeper.readAllRows(
                context.getSites().getBlockingClient(traffic.getLeader(groups.getHome(group))),
                groupId,
                rows -> new AccountRecount(rows, _ -> {}));
        recount.getProblems().forEach(problem -> traffic.getFindings().reportViolation(groupId, "%s", problem));
        Map<Long, Long> savedCounts = recount.getChanges().stream()
                .filter(change -> change.getKind() == Change.Kind.EVENT_SAVED)
                .collect(Collectors.groupingBy(Change::getItemId, Collectors.counting()));
        for (long eventId = 1; eventId <= lastEventId.get(); eventId++) {
            SentInvitation invitation = invitations.get(eventId);
            int acknowledgedCount = 0;
            int unknownCount = 0;
            if (invitation != null && includesGroup(invitation, group)) {
                acknowledgedCount = invitation.isAcknowledged() ? 1 : 0;
                unknownCount = 1 - acknowledgedCount;
            }
            traffic.checkCount(
                    groupId,
                    "copies of invitation " + eventId,
                    savedCounts.getOrDefault(eventId, 0L),
                    acknowledgedCount,
                    unknownCount);
        }
        traffic.getFindings().countVerifiedGroup();
    }

    private boolean includesGroup(SentInvitation invitation, int group) {
        return group == invitation.organizer()
                || (group >= invitation.firstGuest() && group < invitation.firstGuest() + receiverCount);
    }
}
