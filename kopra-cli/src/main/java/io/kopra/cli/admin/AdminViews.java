package io.kopra.cli.admin;

import io.kopra.api.proto.ErrorCode;
import io.kopra.cli.admin.MembershipAdmin.View;
import io.kopra.cli.framework.CommandException;

/** For commands that need the answer of at least one node. */
public final class AdminViews {
    private AdminViews() {}

    public static View fetchView(MembershipAdmin membership) throws InterruptedException {
        View view = membership.fetchView();
        if (view.statuses().isEmpty()) {
            throw new CommandException(
                    ErrorCode.PERMISSION_DENIED.name(),
                    "A node gave the shard map, but none gave its status. This command needs an admin certificate");
        }
        return view;
    }
}
