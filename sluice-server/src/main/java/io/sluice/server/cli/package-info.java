/** The commands of {@code bin/sluice}. */
package io.sluice.server.cli;
