/** Repair of replicas that are behind or have unresolved positions: on demand, and in the background. */
package io.kopra.core.catchup;
