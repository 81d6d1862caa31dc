package io.kopra.cli.cluster;

import io.kopra.core.model.MemberNames;

/**
 * A process of a local cluster: a node, or one of its members.
 *
 * @param slot the index of its range of ports
 */
public record LocalNode(String name, String site, int slot) {
    String getNodeName() {
        return MemberNames.getNodeName(name);
    }
}
