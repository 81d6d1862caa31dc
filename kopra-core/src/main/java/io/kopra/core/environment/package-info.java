/**
 * What the protocol needs from outside: time, storage, the network and worker threads. The server implements these
 * interfaces with real resources and the simulator with seeded ones. Unless a method says otherwise, it is called on
 * the node's event loop and does not block, and its callbacks run later on that loop, never inside the call.
 */
package io.kopra.core.environment;
