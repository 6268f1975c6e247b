/** The subcommands of {@code sluice bench} and their shared options. */
package io.sluice.bench.command;
