package io.sluice.server.config;

import io.sluice.runtime.error.QueryException;

/** An invalid option or environment. The command line prints its message without a stack trace. */
public final class ConfigurationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigurationException(String message) {
    super(message);
  }

  public ConfigurationException(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }

  /** Throws unless {@code minimum <= value <= maximum}. */
  public static void checkRange(String optionName, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new ConfigurationException(
          "%s=%d is outside the range %d to %d".formatted(optionName, value, minimum, maximum));
    }
  }

  /** Returns the reason to report for {@code failure}, with its class if that is unexpected. */
  static String describeFailure(Throwable failure) {
    return failure instanceof ConfigurationException || failure instanceof QueryException
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }
}
