/** The life of a request: admission, the choice of the node that serves it, forwarding, and its timeout. */
package io.kopra.core.routing;
