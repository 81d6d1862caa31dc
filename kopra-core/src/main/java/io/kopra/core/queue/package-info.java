/**
 * Delivers the committed messages of the groups that this node leads (journal/queues.md). Nothing here is durable, and
 * exactly-once application does not depend on it: any node may deliver any committed message at any time, because the
 * receiver checks its high-water mark and the message's predecessor.
 */
package io.kopra.core.queue;
