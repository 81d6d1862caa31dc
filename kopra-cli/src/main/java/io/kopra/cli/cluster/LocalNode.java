package io.kopra.cli.cluster;

/**
 * A node of a local cluster.
 *
 * @param slot the index of its range of ports
 */
public record LocalNode(String name, String site, int slot) {}
