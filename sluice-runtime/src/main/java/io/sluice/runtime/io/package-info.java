/**
 * Time, timers, event loops and blocking I/O behind interfaces, so that a simulation can replace
 * them.
 */
package io.sluice.runtime.io;
