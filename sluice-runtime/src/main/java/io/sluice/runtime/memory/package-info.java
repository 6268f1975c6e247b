/**
 * The node's memory cap. Code reserves bytes before it allocates them.
 *
 * <p>Reservations pass through three levels, each of which keeps some slack so that most requests
 * end early: an operator's account, its query, and the node's pool.
 */
package io.sluice.runtime.memory;
