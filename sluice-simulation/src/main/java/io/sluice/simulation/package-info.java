/**
 * Many nodes on one thread, with a virtual clock, network and disk.
 *
 * <p>One seed determines every delay, yield and interleaving, so it replays a run. The scheduling
 * policy, the message encoding and everything above the runtime's interfaces are the real code.
 */
package io.sluice.simulation;
