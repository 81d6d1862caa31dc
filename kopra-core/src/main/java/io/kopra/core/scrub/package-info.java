/** The background comparison of full replicas, which finds rows that differ although every checksum on disk is right. */
package io.kopra.core.scrub;
