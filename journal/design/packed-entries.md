# Packed entries
