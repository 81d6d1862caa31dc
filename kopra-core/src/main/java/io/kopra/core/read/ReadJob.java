package io.kopra.core.read;

import com.google.protobuf.UnknownFieldSet;
import io.kopra.api.KopraException;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.Response;
import io.kopra.core.execution.JobQueue;
import io.kopra.core.execution.LargeJobException;
import io.kopra.core.execution.MeteredReader;
import io.kopra.core.proto.GroupState;
import io.kopra.core.replica.RowView;
import io.kopra.core.routing.CallStage;
import io.kopra.core.routing.PendingCall;
import io.kopra.core.transaction.QueryExecutor;
import io.kopra.core.transaction.RowSpace;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The queries of one read, which run on a worker. A read starts as a small job. If it outgrows that while other large
 * reads run, it waits for its turn among those and starts again.
 */
final class ReadJob {
    private final PendingCall call;
    private final Pins pins;
    private final JobQueue.Permit smallPermit;
    private final JobQueue.Permit largePermit;
    private boolean isLarge;
    private GroupState state = GroupState.getDefaultInstance();
    private Response header = Response.getDefaultInstance();

    /** Null after {@link #executeQueries} if the read must start again. */
    private @Nullable Response response;

    ReadJob(PendingCall call, Pins pins, JobQueue smallReads, JobQueue largeReads) {
        this.call = call;
        this.pins = pins;
        smallPermit = smallReads.createPermit();
        largePermit = largeReads.createPermit();
    }

    PendingCall getCall() {
        return call;
    }

    boolean isLarge() {
        return isLarge;
    }

    void markLarge() {
        isLarge = true;
    }

    JobQueue.Permit getPermit() {
        return isLarge ? largePermit : smallPermit;
    }

    void releasePermits() {
        smallPermit.release();
        largePermit.release();
    }

    /** {@code header} is the response without its results. */
    void prepareAttempt(GroupState state, Response header) {
        call.enterStage(CallStage.READING);
        this.state = state;
        this.header = header;
    }

    /** Runs on a worker. */
    ReadJob executeQueries(RowView rows) {
        try {
            if (getQueries().size() > 1) {
                rows.prefetchValues(listKeys());
            }
            response = createResponse(new MeteredReader(rows, largePermit));
        } catch (KopraException e) {
            response = header.toBuilder().setError(e.getError()).build();
        } catch (LargeJobException _) {
            isLarge = true;
        }
        return this;
    }

    /** Answers the call, or returns false if the read must start again as a large job. */
    boolean finishAttempt() {
        Response result = response;
        if (call.getRequest().getRead().getPinId() != header.getPinId()
                && (result == null || result.hasError() || call.isDone())) {
            // The client does not use the pin of a failed read, so it would never release it.
            pins.releasePin(header.getPinId());
            result = result == null ? null : result.toBuilder().clearPinId().build();
        }
        if (result != null) {
            call.sendResponse(result);
        }
        releasePermits();
        return call.isDone();
    }

    private List<Query> getQueries() {
        return call.getRequest().getRead().getQueriesList();
    }

    private List<byte[]> listKeys() {
        List<byte[]> keys = new ArrayList<>();
        for (Query query : getQueries()) {
            if (query.hasGet()) {
                keys.add(RowSpace.getUserSpace(state).encodeKey(query.getGet()).toByteArray());
            }
        }
        return keys;
    }

    /**
     * The objects of a small row take over ten times its encoded size, which is what a connection counts. So a client
     * gets many rows as fields that are already encoded, which makes no difference on the wire.
     */
    private Response createResponse(MeteredReader rows) {
        if (call.getCall().getConnectionId() == 0 || !QueryExecutor.mayReturnManyRows(getQueries())) {
            return header.toBuilder()
                    .addAllResults(QueryExecutor.executeQueries(getQueries(), state, rows))
                    .build();
        }
        UnknownFieldSet.Field.Builder encodedResults = UnknownFieldSet.Field.newBuilder();
        QueryExecutor.encodeResults(getQueries(), state, rows).forEach(encodedResults::addLengthDelimited);
        return header.toBuilder()
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(Response.RESULTS_FIELD_NUMBER, encodedResults.build())
                        .build())
                .build();
    }
}
