package io.sluice.cluster.protocol;

/** The wire codes of the cluster's messages. */
final class MessageCodes {
  static final int JOIN = 16;
  static final int PROBE = 17;
  static final int STATUS = 18;
  static final int LINK_FAILURE = 19;
  static final int START = 20;
  static final int RESERVE = 21;
  static final int ATTEMPT_CONTROL = 22;
  static final int GRANT = 23;
  static final int CHUNK = 24;
  static final int END = 25;
  static final int CALL = 26;
  static final int CALL_REPLY = 27;

  static final int DELIVERY = 37;
  static final int REVOKE = 38;
  static final int TENANT_SLOT = 39;
  static final int CACHE_ADVICE = 40;
  static final int HOT_COLUMNS = 41;
  static final int EXTRACT_REQUEST = 42;
  static final int EXTRACT_REPLY = 43;
  static final int ADVICE_LOADED = 44;
  static final int DRAIN_BARRIER = 45;
  static final int HINT_OFFER = 46;
  static final int HINT_REQUEST = 47;
  static final int FRAGMENT_CREDIT = 56;
  static final int LOAD = 70;

  private MessageCodes() {}
}
