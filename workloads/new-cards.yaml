# Half of the authorizations are on a card that the cluster has never seen, as in an enumeration attack.
new_card_share: 0.5
